package main

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
	"unicode"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

const many = math.MaxInt

// arguments accepts from least to most arguments, none of them empty. An empty
// one is usually an unset shell variable, and must not come to mean a default.
func arguments(least, most int) cobra.PositionalArgs {
	return func(cmd *cobra.Command, args []string) error {
		switch {
		case len(args) < least:
			return fmt.Errorf("missing argument; usage: %s", cmd.UseLine())
		case len(args) > most:
			return fmt.Errorf("unexpected argument %q; usage: %s", args[most], cmd.UseLine())
		case slices.Contains(args, ""):
			return fmt.Errorf("an argument is empty; usage: %s", cmd.UseLine())
		}
		return nil
	}
}

// branchName is a flag that, like an argument, may be left out but not empty.
type branchName string

func (n *branchName) String() string { return string(*n) }
func (n *branchName) Type() string   { return "branch" }

func (n *branchName) Set(name string) error {
	if name == "" {
		return errors.New("name a branch")
	}
	*n = branchName(name)
	return nil
}

func branchFlag(cmd *cobra.Command, target *string, name, usage string) {
	cmd.Flags().Var((*branchName)(target), name, usage)
	_ = cmd.RegisterFlagCompletionFunc(name, completeBranches)
}

// ttl is a flag that holds a time to live, in seconds.
type ttl float64

func (t *ttl) String() string { return fmt.Sprint(float64(*t)) }
func (t *ttl) Type() string   { return "duration" }

func (t *ttl) Set(text string) error {
	d, err := time.ParseDuration(text)
	if err != nil || d < 0 {
		return errors.New("use a duration such as 90s, 15m or 2h, or 0 for no limit")
	}
	*t = ttl(d.Seconds())
	return nil
}

// byteCount is a flag that holds a size. It cannot be zero, which the API takes for no limit.
type byteCount int64

func (b *byteCount) String() string { return fmt.Sprint(int64(*b)) }
func (b *byteCount) Type() string   { return "size" }

func (b *byteCount) Set(text string) error {
	units := map[string]float64{"": 1, "b": 1, "kb": 1e3, "mb": 1e6, "gb": 1e9, "tb": 1e12, "kib": 1 << 10, "mib": 1 << 20, "gib": 1 << 30, "tib": 1 << 40}
	number := strings.TrimRightFunc(text, unicode.IsLetter)
	n, _ := strconv.ParseFloat(number, 64)
	n *= units[strings.ToLower(text[len(number):])]
	if n < 1 || n >= math.MaxInt64 {
		return errors.New("use a size such as 500MB, 2GiB or 1048576")
	}
	*b = byteCount(math.Round(n))
	return nil
}

// pairs is a repeatable KEY=VALUE flag. Commas and quotes in a value are plain text.
type pairs map[string]string

func (p *pairs) String() string { return formatPairs(*p) }
func (p *pairs) Type() string   { return "key=value" }

func (p *pairs) Set(text string) error {
	key, value, ok := strings.Cut(text, "=")
	if !ok || key == "" {
		return errors.New("use KEY=VALUE")
	}
	if _, again := (*p)[key]; again {
		return fmt.Errorf("%q is given twice", key)
	}
	if *p == nil {
		*p = pairs{}
	}
	(*p)[key] = value
	return nil
}

func requestIDFlag(cmd *cobra.Command, target *string) {
	cmd.Flags().StringVar(target, "request-id", "", "running the command again with the same `id` returns the first outcome")
}

// bounded is a number or a duration that has a least value.
type bounded struct {
	pflag.Value
	check func() error
}

func (b bounded) Set(text string) error { return cmp.Or(b.Value.Set(text), b.check()) }

func atLeast[T int | float64 | time.Duration](flags *pflag.FlagSet, target *T, name string, value, least T, usage string) {
	*target = value
	switch target := any(target).(type) {
	case *int:
		flags.IntVar(target, name, *target, usage)
	case *float64:
		flags.Float64Var(target, name, *target, usage)
	case *time.Duration:
		flags.DurationVar(target, name, *target, usage)
	}
	flag := flags.Lookup(name)
	if value == 0 {
		flag.DefValue = "0" // which help leaves out
	}
	flag.Value = bounded{flag.Value, func() error {
		if *target >= least {
			return nil
		}
		return fmt.Errorf("use %v or more", least)
	}}
}
