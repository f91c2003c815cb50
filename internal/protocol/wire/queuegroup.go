package wire

// DueStepBits says that the due times in a QueueGroup span 1/2^DueStepBits of its deadline, unless the queue has too many groups.
const DueStepBits = 5
