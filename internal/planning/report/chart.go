package report

import (
	"fmt"
	"math"
	"strconv"
	"strings"
)

// The plot area of a chart, in the units of the SVG viewBox in page.html.
const (
	plotLeft, plotRight = 56, 548
	plotTop, plotBottom = 10, 250
	targetTickCount     = 5
	// labelSize is the width and height of a marker's label.
	labelSize = 14
)

// Point is one datum of a chart.
type Point struct{ X, Y float64 }

// Series is a named set of points, in ascending order of X if it has a line.
type Series struct {
	Name             string
	Points           []Point
	HasLine, HasDots bool
	// IsReference draws a dashed line in grey, such as a target.
	IsReference bool
}

// Marker shades an interval of the X axis, and draws a line with a short label at its start.
type Marker struct {
	Label, Description string
	From, To           float64
}

// Chart plots series on linear axes that span their points.
type Chart struct {
	Title, XLabel, YLabel string
	Series                []Series
	Markers               []Marker
	// StartsAtZero extends the Y axis to 0.
	StartsAtZero bool
}

type axis struct {
	low, high, step float64
	// from and to are the coordinates of low and high.
	from, to float64
}

// newAxis extends a range to multiples of a step of 1, 2 or 5 times a power of ten.
func newAxis(low, high, from, to float64) axis {
	if low > high {
		low, high = 0, 1
	} else if low == high {
		high = low + 1
	}
	rawStep := (high - low) / targetTickCount
	magnitude := math.Pow(10, math.Floor(math.Log10(rawStep)))
	step := 10 * magnitude
	for _, multiple := range []float64{5, 2, 1} {
		if multiple*magnitude*1.25 >= rawStep {
			step = multiple * magnitude
		}
	}
	return axis{math.Floor(low/step+1e-9) * step, math.Ceil(high/step-1e-9) * step, step, from, to}
}

func (a axis) project(value float64) float64 {
	return math.Round(10*(a.from+(value-a.low)/(a.high-a.low)*(a.to-a.from))) / 10
}

type tick struct {
	Position float64
	Label    string
}

func (a axis) listTicks() []tick {
	decimals := int(max(0, -math.Floor(math.Log10(a.step))))
	var ticks []tick
	for i := range int(math.Round((a.high-a.low)/a.step)) + 1 {
		value := a.low + float64(i)*a.step
		ticks = append(ticks, tick{a.project(value), strconv.FormatFloat(value, 'f', decimals, 64)})
	}
	return ticks
}

// chartLayout is a chart in SVG coordinates.
type chartLayout struct {
	Chart
	XTicks, YTicks []tick
	Shapes         []shape
	Bands          []band
	HasPoints      bool
}

type band struct {
	Marker
	X, Width, LabelY float64
}

type shape struct {
	Name, Class, Line string
	Dots              []Point
}

// seriesColorCount is the number of series classes in page.html.
const seriesColorCount = 12

func (c Chart) computeLayout() chartLayout {
	low, high := Point{math.Inf(1), math.Inf(1)}, Point{math.Inf(-1), math.Inf(-1)}
	for _, series := range c.Series {
		for _, point := range series.Points {
			low, high = Point{min(low.X, point.X), min(low.Y, point.Y)}, Point{max(high.X, point.X), max(high.Y, point.Y)}
		}
	}
	hasPoints := low.X <= high.X
	if c.StartsAtZero {
		low.Y = min(low.Y, 0)
	}
	for _, marker := range c.Markers {
		low.X, high.X = min(low.X, marker.From), max(high.X, marker.To)
	}
	x, y := newAxis(low.X, high.X, plotLeft, plotRight), newAxis(low.Y, high.Y, plotBottom, plotTop)
	layout := chartLayout{Chart: c, XTicks: x.listTicks(), YTicks: y.listTicks(), Bands: projectMarkers(c.Markers, x), HasPoints: hasPoints}
	for index, series := range c.Series {
		drawn := shape{Name: series.Name, Class: fmt.Sprint("series", index%seriesColorCount)}
		if series.IsReference {
			drawn.Class = "reference"
		}
		var line strings.Builder
		for _, point := range series.Points {
			projected := Point{x.project(point.X), y.project(point.Y)}
			if series.HasLine || series.IsReference {
				fmt.Fprintf(&line, "%g,%g ", projected.X, projected.Y)
			}
			if series.HasDots {
				drawn.Dots = append(drawn.Dots, projected)
			}
		}
		drawn.Line = line.String()
		layout.Shapes = append(layout.Shapes, drawn)
	}
	return layout
}

// projectMarkers moves a label down if it would cover that of the marker before.
func projectMarkers(markers []Marker, x axis) (bands []band) {
	for index, marker := range markers {
		next := band{marker, x.project(marker.From), x.project(marker.To) - x.project(marker.From), plotTop + labelSize}
		if index > 0 && next.X-bands[index-1].X < labelSize && bands[index-1].LabelY+labelSize < plotBottom {
			next.LabelY = bands[index-1].LabelY + labelSize
		}
		bands = append(bands, next)
	}
	return bands
}
