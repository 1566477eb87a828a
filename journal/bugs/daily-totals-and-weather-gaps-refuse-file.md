# A daily total or an empty temperature refused a whole file

## How it showed

In an independent test of a first season, a Green Button feed with hourly and daily series exited with 2, and so did a weather file with one empty temperature. Neither had a remedy.

## Cause

Every value had to fit the grid, and every weather row had to have a number.

## Fix

Values of 23 hours or more are skipped and listed, in every format that has them. A meter without a finer series is a problem, with exit status 1. An empty temperature is skipped and its line is listed.
It still takes the first occurrence of a repeated local hour, since the next row would otherwise move by an hour.

## Cost

An import holds a hash of 8 bytes per meter. A NEM12 record that is broken over lines is still refused.

## Tests

`PremisesMetersTest.skipsAndListsDailyTotals` and `WeatherFileParserTest.skipsAndListsEmptyTemperaturesAlsoInARepeatedHour`. Two tests expected these refusals; they now use an interval of two hours and a temperature that is no number.
