package scheduler

import (
	"os"
	"strconv"
)

func env(n string, d float64) float64 {
	if v, e := strconv.ParseFloat(os.Getenv(n), 64); e == nil {
		return v
	}
	return d
}

var XR, XD, XS, XP, XO, XL = env("XR", 1), env("XD", 3), env("XS", 2), env("XP", 0), env("XO", 0), env("XL", 0)
