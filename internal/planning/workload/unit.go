package workload

// Unit is one stage, with its index in First. Only sim.newCluster still uses it.
type Unit struct {
	First  int
	Stages []Stage
}

// ListUnits returns a Unit for each stage.
func (w *Workload) ListUnits() (units []Unit) {
	for index := range w.Stages {
		units = append(units, Unit{First: index, Stages: w.Stages[index : index+1]})
	}
	return units
}
