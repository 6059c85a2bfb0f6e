# The log's thread goes first

**The problem.** At the target the median write took 1,600 to 1,900 µs, where the floor is 650.
