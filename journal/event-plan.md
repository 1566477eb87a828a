# One plan over the whole event

## Invariant

Every statement about an event's future comes from one simulation of its cohorts: the preview's capacity, the regional shares,
`sustainable_until`, its alarm and the chart. The simulation follows the rounds' own selection order, rotation and limit on commanded load.
A figure about the present is shown only until the expiry that its round logged; after that it is unknown.
