package builtin

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

// extremeInputs are tried as the text format of every type.
var extremeInputs = []string{"", "0", "1", "-1", "2", "0.5", "32767", "-32768", "2147483647", "-2147483648", "9223372036854775807",
	"-9223372036854775808", "1e300", "-1e-300", "1e2000", "NaN", "infinity", "-infinity", "é", `\`, "%", "%1$*2$s", "(a)|", "g", "day", "week",
	"epoch", "UTC", "hex", "FM9,990.09S", "YYYY-MM-DDth Month AM TZH", "4714-11-24 BC", "294276-12-31 23:59:59", "5874897-12-31", "24:00",
	"178956970 years", "-2147483648 days", "2562047788 hours", "{}", "{1,NULL}", "{{a},{b}}", "[2147483645:2147483646]={1,2}",
	"[-2147483648:-2147483648]={1}", "null", "[]", `{"a": [1, {"1": null}]}`, "00000000-0000-0000-0000-000000000000",
	"0/0", "FFFFFFFF/FFFFFFFF"}

func listExtremeValues(t types.Type) (values []Value) {
	if t.IsEnum() {
		return []Value{types.NewInt(t.ListLabels()[0].Rank)}
	}
	for _, text := range extremeInputs {
		if v, err := types.ParseText(nil, t, text); err == nil {
			values = append(values, v)
		}
	}
	return values
}

// checkOutcome accepts an SQL error or a printable value of type t.
func checkOutcome(t types.Type, evaluate func() (Value, error)) (failure any) {
	defer func() {
		if panicValue := recover(); panicValue != nil {
			failure = panicValue
		}
	}()
	v, err := evaluate()
	switch {
	case pgerror.GetCode(err) == pgerrcode.InternalError:
		return err
	case err != nil || v.IsNull():
		return nil
	case v.Kind() != t.Info().Kind:
		return fmt.Errorf("result of type %s has kind %d", t, v.Kind())
	}
	if _, err := types.ParseText(nil, t, types.FormatText(nil, t, v)); err != nil {
		return fmt.Errorf("result is not a valid %s: %w", t, err)
	}
	return nil
}

func callOnce(c *Context, f *Function, arguments []Value) (Value, error) {
	switch f.Kind {
	case AggregateKind:
		accumulator := f.NewAccumulator()
		for range 2 {
			if err := accumulator.Add(c, arguments); err != nil {
				return types.Null, err
			}
		}
		return accumulator.Result(c)
	case SetReturningKind:
		next, err := f.Generate(c, arguments)
		row := make([]Value, len(f.Columns))
		if err == nil {
			_, err = next(row)
		}
		return nullUnless(len(row) == 1, row[0]), err
	}
	return f.Eval(c, arguments)
}

func getSampleType(parameter types.Type) types.Type {
	switch {
	case parameter.Is(types.AnyArray) || parameter.Is(types.AnyCompatibleArray):
		return types.TextArray
	case parameter.OID == types.AnyEnumOID:
		return types.Definition{OID: 20000, ArrayOID: 20001, Name: "sample", Labels: []types.EnumLabel{{Text: "only"}}}.NewType()
	case isPolymorphic(parameter):
		return types.Text
	}
	return parameter
}

// searchSession has only the settings of text search and pg_trgm.
type searchSession struct{ Session }

func (searchSession) GetSetting(name string) (string, error) {
	if name == "default_text_search_config" {
		return "english", nil
	}
	return "0.3", nil
}

func TestFunctionsSurviveExtremeArguments(t *testing.T) {
	const callsPerFunction = 150
	random, c := rand.New(rand.NewPCG(1, 0)), &Context{Ctx: context.Background(), Session: searchSession{}}
	for _, declared := range append(ListFunctions(), ListOperators()...) {
		needsSession := declared.Volatility == Volatile || len(declared.Arguments) == 0 || strings.HasPrefix(declared.Name, "current_")
		needsRecord := slices.Contains(declared.Arguments, types.Record) || strings.Contains(declared.Name, "populate_record")
		needsTable := slices.Contains(declared.Arguments, types.TID)
		if needsSession || declared.Kind == WindowKind || needsRecord || needsTable {
			continue
		}
		var argumentTypes []types.Type
		var choices [][]Value
		for _, parameter := range declared.Arguments {
			values := listExtremeValues(getSampleType(parameter))
			if declared.CalledOnNull {
				values = append(values, types.Null)
			}
			argumentTypes, choices = append(argumentTypes, getSampleType(parameter)), append(choices, values)
		}
		f, err := instantiateFunction(*declared, argumentTypes)
		if err != nil {
			t.Fatalf("%s%v: %v", declared.Name, argumentTypes, err)
		}
		for range callsPerFunction {
			var arguments []Value
			for _, values := range choices {
				arguments = append(arguments, values[random.IntN(len(values))])
			}
			if failure := checkOutcome(f.Result, func() (Value, error) { return callOnce(c, f, arguments) }); failure != nil {
				text, _ := joinValues(c, argumentTypes, arguments, ", ", types.NewString("NULL"))
				t.Errorf("%s%v(%.100s): %v", f.Name, argumentTypes, text.Text(), failure)
				break
			}
		}
	}
}

func TestCastsSurviveExtremeArguments(t *testing.T) {
	valuesByType := map[types.Type][]Value{}
	for _, info := range types.ListInfos() {
		if sqlType, _ := types.FromOID(info.OID); sqlType.IsStorable() {
			valuesByType[sqlType] = listExtremeValues(sqlType)
		}
	}
	for from, values := range valuesByType {
		for to := range maps.Keys(valuesByType) {
			cast, ok := FindCast(from, to, Explicit)
			if cast.Eval == nil {
				cast.Eval = func(_ *Context, v Value) (Value, error) { return nullUnless(ok, v), nil }
			}
			for _, v := range values {
				if failure := checkOutcome(to, func() (Value, error) { return cast.Eval(&Context{}, v) }); failure != nil {
					t.Errorf("%.40s::%s::%s: %v", types.FormatText(nil, from, v), from, to, failure)
				}
			}
		}
	}
}

func TestAssignmentRejectsWhatExplicitCastTruncates(t *testing.T) {
	target, _ := types.Lookup("varchar", 2)
	cast, _ := FindCast(types.Text, target, Assignment)
	for text, expectedCode := range map[string]string{"éé  ": "", "abc": pgerrcode.StringDataRightTruncationDataException} {
		if _, err := cast.Eval(&Context{}, types.NewString(text)); pgerror.GetCode(err) != expectedCode {
			t.Errorf("assigning %q to %s returned %v, expected SQLSTATE %q", text, target, err, expectedCode)
		}
	}
}
