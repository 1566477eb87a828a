/* Shared by all models. */

/* Fails with the property's name in Spin's report. The name is a bit that starts at 1. */
#define CHECK(property, condition) property = (condition); assert(property)

#define MAX(first, second) ((first) > (second) -> (first) : (second))
