package builtin

import (
	"fmt"
	"regexp"
	"time"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/jsonpath"
	"regionsql/internal/sql/types"
)

func (q *pathQuery) applyMethod(item pathItem, method *jsonpath.Node, emit itemSink) error {
	switch method.Text {
	case "type":
		if item.dateTime != nil {
			return emit(newStringItem(item.dateTime.t.String()))
		}
		return emit(newStringItem(item.Type.String()))
	case "size":
		return q.measureArray(item, emit)
	case "keyvalue":
		return q.listKeyValuePairs(item, emit)
	case "datetime":
		return convertItemToDateTime(item, method, emit)
	case "double":
		return convertItemToDouble(item, emit)
	}
	switch {
	case item.Type != types.JSONNumber:
		return newItemError(pgerrcode.NonNumericSQLJSONItem, "jsonpath item method .%s() can only be applied to a numeric value", method.Text)
	case method.Text == "floor":
		return emit(newNumberItem(types.RoundNumeric(item.getNumber(), 0, types.RoundFloor)))
	case method.Text == "ceiling":
		return emit(newNumberItem(types.RoundNumeric(item.getNumber(), 0, types.RoundCeiling)))
	}
	return emit(newNumberItem(getAbsoluteNumeric(item.getNumber())))
}

func (q *pathQuery) measureArray(item pathItem, emit itemSink) error {
	var length int64
	if item.Type != types.JSONArray && q.IsStrict {
		return q.newStructuralError(pgerrcode.SQLJSONArrayNotFound, "jsonpath item method .size() can only be applied to an array")
	} else if item.Type != types.JSONArray {
		return emit(newParsedItem("1"))
	}
	for range item.ScanChildren {
		length++
	}
	return emit(newNumberItem(types.NewNumeric(length, 0)))
}

// listKeyValuePairs numbers the objects in the order in which it meets them.
func (q *pathQuery) listKeyValuePairs(item pathItem, emit itemSink) error {
	if item.Type != types.JSONObject {
		return newItemError(pgerrcode.SQLJSONObjectNotFound, "jsonpath item method .keyvalue() can only be applied to an object")
	}
	id := q.objectCount
	q.objectCount++
	return item.visitChildren(func(member pathItem) error {
		return emit(newParsedItem(fmt.Sprintf(`{"id": %d, "key": %s, "value": %s}`, id, newStringItem(member.Key).Source, member.Source)))
	})
}

func convertItemToDouble(item pathItem, emit itemSink) error {
	number, err := types.ParseText(nil, types.Float8, item.Text)
	if item.Type != types.JSONNumber && !item.isString() || err != nil || !convertToNumeric(types.Float8, number).IsFinite() {
		return newItemError(pgerrcode.NonNumericSQLJSONItem,
			"argument of jsonpath item method .double() is not a string or number that represents a finite double precision number")
	} else if item.isString() {
		item = newNumberItem(convertToNumeric(types.Float8, number))
	}
	return emit(item)
}

// pathDateTime is a value of type t: date, time, timestamp or timestamptz.
type pathDateTime struct {
	t     types.Type
	value Value
}

// isoDateTime has submatches for the date, the time of day, and the hours and minutes of the zone offset.
var isoDateTime = regexp.MustCompile(
	`^\s*(?:(\d+-\d\d?-\d\d?)(?:[ T]|$))?(?:(\d\d?:\d\d?:\d\d?(?:\.\d{1,6})?)(?:\s*([-+]\d\d?)(?::(\d\d?))?)?)?\s*$`)

func convertItemToDateTime(item pathItem, method *jsonpath.Node, emit itemSink) error {
	const invalidArgumentCode = "22031"
	if !item.isString() {
		return newItemError(invalidArgumentCode, "jsonpath item method .datetime() can only be applied to a string")
	} else if method.Operands != nil {
		return pgerror.Unsupported("a template in the jsonpath item method .datetime()")
	}
	unrecognized := newItemError(invalidArgumentCode, `datetime format is not recognized: "%s"`, item.Text)
	match := isoDateTime.FindStringSubmatch(item.Text)
	if match == nil {
		return unrecognized
	}
	t, env := types.Timestamp, &types.Env{}
	switch date, clock, zoneHours, zoneMinutes := match[1], match[2], match[3], match[4]; {
	case date == "" && zoneHours != "":
		return pgerror.Unsupported("type time with time zone")
	case date == "":
		t = types.Time
	case clock == "":
		t = types.Date
	case zoneHours != "":
		offset, _ := time.ParseDuration(zoneHours + "h0" + zoneMinutes + "m") // The pattern admits only digits.
		t, env.Location = types.TimestampTZ, time.FixedZone("", int(offset.Seconds()))
	}
	value, err := types.ParseText(env, t, item.Text)
	if err != nil {
		return unrecognized
	}
	item = newParsedItem(string(appendJSON(nil, &Context{Env: *env}, t, value)))
	item.dateTime = &pathDateTime{t, value}
	return emit(item)
}

func (q *pathQuery) compareDateTimes(left, right pathDateTime) (_ int, err error) {
	common, _ := SelectCommonType("", []types.Type{left.t, right.t}) // Both are times, or neither is.
	for _, operand := range []*pathDateTime{&left, &right} {
		if operand.t.Is(common) {
			continue
		} else if common.Is(types.TimestampTZ) && !q.usesTimeZone {
			return 0, pgerror.New(pgerrcode.FeatureNotSupported,
				"cannot convert value from %s to timestamptz without time zone usage", operand.t.Name())
		}
		operand.value, err = convertDateTime(&q.context.Env, operand.t, common, operand.value)
	}
	return types.Compare(left.value, right.value), err
}
