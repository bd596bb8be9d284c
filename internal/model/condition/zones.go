package condition

import (
	"archive/zip"
	_ "embed"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"time"

	"cel.dev/cel-go/common/functions"
	"cel.dev/cel-go/common/overloads"
	"cel.dev/cel-go/common/types"
	"cel.dev/cel-go/common/types/ref"
	"cel.dev/cel-go/interpreter"
)

// zoneData is the IANA Time Zone Database, which is in the public domain, as Go packs it. time.LoadLocation prefers
// the machine's own files to any that a program embeds, and nodes whose files differed would answer differently.
//
//go:generate cp $GOROOT/lib/time/zoneinfo.zip .
//go:embed zoneinfo.zip
var zoneData string

var (
	zoneFiles = sync.OnceValues(func() (*zip.Reader, error) { return zip.NewReader(strings.NewReader(zoneData), int64(len(zoneData))) })
	// zones holds a *time.Location for each name that has been found.
	zones sync.Map
)

func loadZone(name string) (*time.Location, error) {
	if name == "" {
		return time.UTC, nil
	}
	if zone, ok := zones.Load(name); ok {
		return zone.(*time.Location), nil
	}
	files, err := zoneFiles()
	if err != nil {
		return nil, err
	}
	data, err := fs.ReadFile(files, name)
	if err != nil {
		return nil, fmt.Errorf("unknown time zone %.100q; give a name such as Europe/London, or an offset", name)
	}
	zone, err := time.LoadLocationFromTZData(name, data)
	if err == nil {
		zones.Store(strings.Clone(name), zone)
	}
	return zone, err
}

// withFixedOffset takes off the process's own zone, which time.Parse gives to a time whose offset happens to match it.
func withFixedOffset(t time.Time) types.Timestamp {
	if _, offset := t.Zone(); offset != 0 {
		return types.Timestamp{Time: t.In(time.FixedZone("", offset))}
	}
	return types.Timestamp{Time: t.UTC()}
}

// takesZone reports whether a function gives a part of a time, in a zone that may be its argument.
func takesZone(function string) bool {
	switch function {
	case overloads.TimeGetFullYear, overloads.TimeGetMonth, overloads.TimeGetDayOfYear, overloads.TimeGetDate, overloads.TimeGetDayOfMonth,
		overloads.TimeGetDayOfWeek, overloads.TimeGetHours, overloads.TimeGetMinutes, overloads.TimeGetSeconds, overloads.TimeGetMilliseconds:
		return true
	}
	return false
}

// pinZones decorates a program so that neither the process's zone nor the machine's files bear on it.
func pinZones(step interpreter.InterpretableV2) (interpreter.InterpretableV2, error) {
	call, ok := step.(interpreter.InterpretableCall)
	switch {
	case !ok:
		return step, nil
	case call.Function() == overloads.TypeConvertTimestamp && len(call.Args()) == 1:
		return replaced(call, toTimestamp), nil
	case takesZone(call.Function()) && len(call.Args()) == 2:
		standard, err := standardFunction(call.Function())
		return replaced(call, func(args ...ref.Val) ref.Val { return inZone(standard, args[0], args[1]) }), err
	}
	return step, nil
}

func replaced(call interpreter.InterpretableCall, with functions.FunctionOp) interpreter.InterpretableCall {
	return interpreter.NewCall(call.ID(), call.Function(), call.OverloadID(), call.Args(), with)
}

func standardFunction(name string) (functions.FunctionOp, error) {
	env, err := baseEnv()
	if err != nil {
		return nil, err
	}
	bindings, err := env.Functions()[name].Bindings()
	for _, binding := range bindings {
		if binding.Operator == name && binding.Function != nil {
			return binding.Function, nil
		}
	}
	return nil, fmt.Errorf("CEL lacks the function %s: %w", name, err)
}

func toTimestamp(args ...ref.Val) ref.Val {
	converted := args[0].ConvertToType(types.TimestampType)
	if at, ok := converted.(types.Timestamp); ok {
		return withFixedOffset(at.Time)
	}
	return converted
}

// inZone leaves an offset, or arguments of other types, to CEL's own function. For a name, it gives it the zone's clock as UTC.
func inZone(standard functions.FunctionOp, atValue, zoneValue ref.Val) ref.Val {
	at, isTime := atValue.(types.Timestamp)
	name, isText := zoneValue.(types.String)
	if !isTime || !isText || strings.Contains(string(name), ":") {
		return standard(atValue, zoneValue)
	}
	zone, err := loadZone(string(name))
	if err != nil {
		return types.WrapErr(err)
	}
	_, offset := at.In(zone).Zone()
	return standard(types.Timestamp{Time: at.Time.Add(time.Duration(offset) * time.Second)}, types.String("UTC"))
}
