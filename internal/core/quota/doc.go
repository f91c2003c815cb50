// Package quota decides who gives way when a resource is short: surplus first, then bursts, then all reservations in proportion.
//
// An Account gives each request of a stream its Tier.
// A Resource, which is a stage's workers or the platform, lowers the share of it that admission hands out while requests
// miss their deadlines for lack of it. A Meter enforces that share at a gateway, and FindReservationFactor divides it among the reservations.
//
// Invariants:
//   - The misses of a tier never lower the share of an earlier one.
//   - A share applies to all deadlines alike, so the streams that miss first do not bear the shortage.
//
// The package is pure: the caller passes the time.
package quota
