package quota

import (
	"cmp"
	"slices"
)

// Reservation holds the amount of a resource that a stream has reserved, and the share of it that it uses.
type Reservation struct{ Amount, UsedShare float64 }

// FindReservationFactor returns the largest factor up to 1 for which the sum of
// Amount * min(UsedShare, factor) is at most capacity. It reorders reservations.
func FindReservationFactor(reservations []Reservation, capacity float64) float64 {
	var reserved, used float64
	for _, reservation := range reservations {
		reserved, used = reserved+reservation.Amount, used+reservation.Amount*reservation.UsedShare
	}
	if used <= capacity {
		return 1
	}
	slices.SortFunc(reservations, func(a, b Reservation) int { return cmp.Compare(a.UsedShare, b.UsedShare) })
	for _, reservation := range reservations {
		if reservation.UsedShare*reserved > capacity {
			return capacity / reserved
		}
		reserved, capacity = reserved-reservation.Amount, capacity-reservation.Amount*reservation.UsedShare
	}
	return 1
}
