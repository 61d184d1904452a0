# The main job at the customer's size

3 TB on 400 machines of two cores. [scaling-0.2.md](scaling-0.2.md) has the first try, and [where-the-time-goes.md](where-the-time-goes.md) the method of the tables.

## Eight machines first

1. A machine among 400 used about twice the CPU time for each point that it had used among eight. But those eight ran without encryption. What does the full share cost among eight with it, and where does that time go?
   One host can't tell, because its network costs nothing. This is the yardstick for the 400, and tries the recording before it is dear.
