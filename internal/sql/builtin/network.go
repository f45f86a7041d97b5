package builtin

import (
	"math/big"
	"net/netip"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
	"regionsql/internal/sql/types"
)

func init() {
	for _, operator := range []struct {
		symbol, commutator string
		minDifference      int
	}{{">>", "<<", 1}, {">>=", "<<=", 0}} {
		contains := adaptBinary(func(outer, inner Value) bool {
			return inner.Network().Bits()-outer.Network().Bits() >= operator.minDifference && outer.Network().Contains(inner.Network().Addr())
		})
		defineOperator(operator.symbol+"(inet, inet) bool", contains)
		defineOperator(operator.commutator+"(inet, inet) bool", swapArguments(contains))
	}
	defineOperator("&&(inet, inet) bool", adaptBinary(func(a, b Value) bool { return a.Network().Overlaps(b.Network()) }))
	defineBinary("inet_same_family(inet, inet) bool", adaptBinary(haveSameFamily))

	add := adaptCheckedBinary(func(v Value, offset int64) (Value, error) { return addToAddress(v.Network(), big.NewInt(offset)) })
	defineOperator("+(inet, int8) inet", add)
	defineOperator("+(int8, inet) inet", swapArguments(add))
	defineOperator("-(inet, int8) inet", func(c *Context, v, offset Value) (Value, error) { return add(c, v, types.NewInt(-offset.Int())) })
	defineOperator("-(inet, inet) int8", adaptCheckedBinary(subtractAddresses))

	Define("host(inet) text", adaptUnary(func(v Value) string { return types.FormatAddress(v.Network().Addr()) }))
	Define("masklen(inet) int4", adaptUnary(func(v Value) int { return v.Network().Bits() }))
	Define("family(inet) int4", adaptUnary(func(v Value) int {
		if v.Network().Addr().Is4() {
			return 4
		}
		return 6
	}))
	Define("network(inet) cidr", adaptUnary(maskNetwork))
	Define("broadcast(inet) inet", adaptUnary(func(v Value) Value {
		return types.NewNetwork(netip.PrefixFrom(applyMask(v.Network(), func(octet, mask byte) byte { return octet | ^mask }), v.Network().Bits()))
	}))
	for name, combine := range map[string]func(octet, mask byte) byte{
		"netmask": func(_, mask byte) byte { return mask }, "hostmask": func(_, mask byte) byte { return ^mask },
	} {
		Define(name+"(inet) inet", adaptUnary(func(v Value) Value {
			address := applyMask(v.Network(), combine)
			return types.NewNetwork(netip.PrefixFrom(address, address.BitLen()))
		}))
	}
	defineBinary("set_masklen(inet, int4) inet", adaptCheckedBinary(setMaskLength))
	defineBinary("set_masklen(cidr, int4) cidr", adaptCheckedBinary(func(v Value, length int) (_ Value, err error) {
		if v, err = setMaskLength(v, length); err != nil {
			return types.Null, err
		}
		return maskNetwork(v), nil
	}))
}

func haveSameFamily(a, b Value) bool { return a.Network().Addr().Is4() == b.Network().Addr().Is4() }

func maskNetwork(v Value) Value { return types.NewNetwork(v.Network().Masked()) }

// applyMask combines each octet of the address with that of the mask.
func applyMask(prefix netip.Prefix, combine func(octet, mask byte) byte) netip.Addr {
	octets := prefix.Addr().AsSlice()
	for i, octet := range octets {
		octets[i] = combine(octet, ^(byte(0xFF) >> max(0, prefix.Bits()-8*i)))
	}
	address, _ := netip.AddrFromSlice(octets) // The length is unchanged.
	return address
}

func setMaskLength(v Value, length int) (Value, error) {
	address := v.Network().Addr()
	if length == -1 {
		length = address.BitLen()
	}
	if length < 0 || length > address.BitLen() {
		return types.Null, newParameterError("invalid mask length: %d", length)
	}
	return types.NewNetwork(netip.PrefixFrom(address, length)), nil
}

func convertAddressToInteger(prefix netip.Prefix) *big.Int {
	return new(big.Int).SetBytes(prefix.Addr().AsSlice())
}

func newAddressRangeError() error {
	return pgerror.New(pgerrcode.NumericValueOutOfRange, "result is out of range")
}

func addToAddress(prefix netip.Prefix, offset *big.Int) (Value, error) {
	sum, bitCount := offset.Add(offset, convertAddressToInteger(prefix)), prefix.Addr().BitLen()
	if sum.Sign() < 0 || sum.BitLen() > bitCount {
		return types.Null, newAddressRangeError()
	}
	address, _ := netip.AddrFromSlice(sum.FillBytes(make([]byte, bitCount/8))) // The length is that of prefix.
	return types.NewNetwork(netip.PrefixFrom(address, prefix.Bits())), nil
}

func subtractAddresses(a, b Value) (int64, error) {
	if !haveSameFamily(a, b) {
		return 0, newParameterError("cannot subtract inet values of different sizes")
	}
	difference := new(big.Int).Sub(convertAddressToInteger(a.Network()), convertAddressToInteger(b.Network()))
	if difference.BitLen() == 128 { // As in PostgreSQL, the difference wraps around the address space.
		difference.Sub(difference, new(big.Int).Lsh(big.NewInt(int64(difference.Sign())), 128))
	}
	if !difference.IsInt64() {
		return 0, newAddressRangeError()
	}
	return difference.Int64(), nil
}

func findNetworkCast(to types.Type) (Cast, CastContext) {
	if to.OID == types.InetOID {
		return Cast{}, Implicit
	}
	return Cast{Eval: func(_ *Context, v Value) (Value, error) { return maskNetwork(v), nil }}, Assignment
}
