package main

import (
	"strconv"

	"github.com/spf13/pflag"

	"example.com/vireo/internal/core/replica"
)

// slotCountValue is a pflag.Value that refuses what no worker may have.
type slotCountValue int

func addSlotsFlag(flags *pflag.FlagSet, slotCount *int, usage string) {
	*slotCount = 1
	flags.Var((*slotCountValue)(slotCount), "slots", usage)
}

func (v *slotCountValue) String() string { return strconv.Itoa(int(*v)) }

func (v *slotCountValue) Type() string { return "int" }

func (v *slotCountValue) Set(text string) error {
	slotCount, err := strconv.Atoi(text)
	if err != nil {
		return err
	}
	*v = slotCountValue(slotCount)
	return replica.CheckSlotCount(slotCount)
}
