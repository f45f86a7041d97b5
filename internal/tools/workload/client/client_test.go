package client

import (
	"errors"
	"fmt"
	"testing"

	"github.com/jackc/pgx/v5/pgconn"
)

func TestInlineArgumentsKeepsTextAsText(t *testing.T) {
	actual := InlineArguments("VALUES ($2, $1, $3, $4)", "it's $2", 7, Cents(1205), UUID{0: 0xab, 15: 1})
	if expected := "VALUES (7, 'it''s $2', 12.05, 'ab000000-0000-0000-0000-000000000001')"; actual != expected {
		t.Errorf("got %s, expected %s", actual, expected)
	}
}

func TestResultRejectsMissingAndMalformedNumbers(t *testing.T) {
	var result Result
	result.appendRow([][]byte{[]byte("-3"), []byte("12.05"), nil, []byte("12.5")})
	if result.Int(0, 0) != -3 || result.Cents(0, 1) != 1205 {
		t.Errorf("parsed %d and %d from %v", result.Int(0, 0), result.Cents(0, 1), &result)
	}
	for i, value := range []int{result.Int(0, 1), result.Int(0, 2), int(result.Cents(0, 3)), result.Int(0, 4), result.Int(1, 0)} {
		if value != InvalidNumber {
			t.Errorf("value %d is %d, expected InvalidNumber", i, value)
		}
	}
}

func TestClassifyError(t *testing.T) {
	for code, expected := range map[string]ErrorClass{
		"40001": Conflict, "40P01": Conflict, "40003": Unknown, "58R01": Refused, "53300": Refused, "54000": Refused, "XX000": Unexpected, "23505": Unexpected,
	} {
		if class := ClassifyError(fmt.Errorf("wrapped: %w", &pgconn.PgError{Code: code})); class != expected {
			t.Errorf("SQLSTATE %s has class %d, expected %d", code, class, expected)
		}
	}
	if class := ClassifyError(errors.Join(ErrNoConnection, &pgconn.PgError{Code: "28P01"})); class != Unexpected {
		t.Errorf("a wrong password has class %d, which would be retried", class)
	}
}
