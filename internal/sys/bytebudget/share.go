package bytebudget

// maxShareRatio lets one owner have three quarters of a resource, and each further one three quarters of the rest.
const maxShareRatio = 3

// IsWithinShare reports whether an owner that holds heldAmount of a resource may have more while freeAmount is unused.
// It is the rule for resources whose callers are refused instead of waiting.
func IsWithinShare(heldAmount, freeAmount int64) bool { return heldAmount < maxShareRatio*freeAmount }

// ComputeTotal returns the size of a resource of which IsWithinShare gives a single owner ownerAmount.
func ComputeTotal(ownerAmount int64) int64 { return ownerAmount + ownerAmount/maxShareRatio }
