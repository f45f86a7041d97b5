package types

import (
	"testing"

	"github.com/cockroachdb/apd/v3"
)

// BenchmarkLineTotal computes and prints total + price * quantity, inline and with apd.
func BenchmarkLineTotal(b *testing.B) {
	total, price, quantity, buffer := NewNumeric(123456, 2), NewNumeric(1990, 2), NewNumeric(3, 0), make([]byte, 0, 64)
	b.Run("inline", func(b *testing.B) {
		for b.Loop() {
			product, _ := MultiplyNumerics(price, quantity)
			sum, _ := AddNumerics(total, product)
			AppendText(buffer, nil, Numeric, sum)
		}
	})
	b.Run("apd", func(b *testing.B) {
		total, price, quantity := apd.New(123456, -2), apd.New(1990, -2), apd.New(3, 0)
		calculator := apd.MakeErrDecimal(&apd.BaseContext)
		var results [2]*apd.Decimal // An executor keeps each result, so they are allocated on the heap.
		for b.Loop() {
			results[0] = calculator.Mul(new(apd.Decimal), price, quantity)
			results[1] = calculator.Add(new(apd.Decimal), total, results[0])
			results[1].Append(buffer, 'f')
		}
	})
}

// BenchmarkKey encodes and decodes a key of three columns.
func BenchmarkKey(b *testing.B) {
	values, columnTypes := []Value{NewString("us-east"), NewInt(12345678), NewUUID([16]byte{1})}, []Type{Text, Int8, UUID}
	buffer := make([]byte, 0, 64)
	for b.Loop() {
		key := buffer
		for _, v := range values {
			key = AppendKey(key, v, KeyOrder{})
		}
		for _, t := range columnTypes {
			_, key, _ = DecodeKey(key, t)
		}
	}
}
