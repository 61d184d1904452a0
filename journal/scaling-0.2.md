# The main job on separate machines, for 0.2

## The questions

One host can't answer these, because its network costs almost nothing and its workers share a disk. Eight two-core machines are the fewest that the marks name.

1. What does the main job take there against cf3b00f3 and par, and where do the cores' seconds go?
2. A derived first tree lost on one host. Does it win where a byte on the network is dear?
3. Does the whole job fit a machine's disk and memory with the 113 million points that each of 400 machines will have?
