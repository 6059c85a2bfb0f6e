# Running past capacity
