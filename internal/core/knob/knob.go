package knob

import (
	"os"
	"strconv"
)

func Get(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return d
}

var Force = Get("K_FORCE", 0)
var CellKey = Get("K_CELL", 0)
var Margin = Get("K_MARGIN", 8)
var Follow = Get("K_FOLLOW", 1)
var Debug = Get("K_DEBUG", 0)
var Entry = Get("K_ENTRY", 0)
var A = Get("K_A", 0)
var B = Get("K_B", 0)
var C = Get("K_C", 0)
