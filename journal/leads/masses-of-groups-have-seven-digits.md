# The masses of groups have only float32's precision

No bug. A point stores its mass as a float32, and `fof` adds those in float64. Masses are not negative, so nothing cancels: a group's
mass is within 6e-8 of the exact sum, however many members it has. For 600,000 float64 masses in 193,751 groups, the worst was off by 5.9e-8.
docs/searches.md now says so beside the column.
