package types

import (
	"cmp"
	"net/netip"
	"strconv"
	"strings"

	"github.com/jackc/pgerrcode"

	"regionsql/internal/base/pgerror"
)

// A value of type inet or cidr holds the length of its address in bytes, its network, its mask length and its address.
// Those bytes sort as PostgreSQL sorts the values.

// The address families of the binary format.
const (
	binaryFamilyIPv4 = 2
	binaryFamilyIPv6 = 3
)

// IsNetwork reports whether t is inet or cidr.
func (t Type) IsNetwork() bool { return t.OID == InetOID || t.OID == CIDROID }

// NewNetwork returns an inet, which is also a cidr if prefix is masked.
func NewNetwork(prefix netip.Prefix) Value {
	address := prefix.Addr().AsSlice()
	data := append([]byte{byte(len(address))}, prefix.Masked().Addr().AsSlice()...)
	return NewBytes(append(append(data, byte(prefix.Bits())), address...))
}

// Network returns the content of an inet or a cidr.
func (v Value) Network() netip.Prefix {
	data := v.Bytes()
	address, _ := netip.AddrFromSlice(data[2+data[0]:]) // NewNetwork has stored 4 or 16 bytes.
	return netip.PrefixFrom(address, int(data[1+data[0]]))
}

// FormatAddress returns address as PostgreSQL prints it, which has the dotted form also for IPv4-compatible addresses.
func FormatAddress(address netip.Addr) string {
	if data := address.As16(); [12]byte(data[:12]) == [12]byte{} && data[12]|data[13] != 0 {
		return "::" + netip.AddrFrom4([4]byte(data[12:])).String()
	}
	return address.String()
}

// FormatNetwork returns the text format of a cidr. That of an inet omits the mask length of a single address.
func FormatNetwork(t Type, prefix netip.Prefix) string {
	if t.OID == InetOID && prefix.IsSingleIP() {
		return FormatAddress(prefix.Addr())
	}
	return FormatAddress(prefix.Addr()) + "/" + strconv.Itoa(prefix.Bits())
}

func parseNetwork(t Type, text string) (Value, error) {
	addressText, maskText, hasMask := strings.Cut(text, "/")
	maskLength, err := strconv.ParseUint(maskText, 10, 8)
	var prefix netip.Prefix
	switch {
	case hasMask && err != nil:
	case strings.Contains(addressText, ":"):
		if address, err := netip.ParseAddr(normalizeIPv6(addressText, hasMask)); err == nil && address.Zone() == "" && (len(maskText) < 2 || maskText[0] != '0') {
			if prefix = netip.PrefixFrom(address, address.BitLen()); hasMask {
				prefix = netip.PrefixFrom(address, int(maskLength))
			}
		}
	case t.OID == CIDROID && strings.HasPrefix(strings.ToLower(text), "0x"):
		return Null, pgerror.Unsupported("hexadecimal input for type cidr")
	default:
		prefix = parseIPv4Network(t, addressText, int(maskLength), hasMask)
	}
	if !prefix.IsValid() {
		return Null, newSyntaxError(t, text)
	}
	if t.OID == CIDROID && prefix != prefix.Masked() {
		return Null, withDetail(pgerror.New(pgerrcode.InvalidTextRepresentation, `invalid cidr value: "%s"`, text),
			"Value has bits set to right of mask.")
	}
	return NewNetwork(prefix), nil
}

// normalizeIPv6 rewrites the irregular forms that PostgreSQL accepts: a colon before the mask, and empty or omitted octets.
func normalizeIPv6(text string, hasMask bool) string {
	if hasMask && !strings.HasSuffix(text, "::") && !strings.Contains(text, ".") {
		return strings.TrimSuffix(text, ":")
	}
	octets := strings.Split(text, ".")
	if len(octets) == 1 || len(octets) > 4 || strings.HasSuffix(text, ".") && !hasMask {
		return text
	}
	if strings.HasSuffix(octets[0], ":") {
		octets[0] += "0"
	}
	octets = append(octets, make([]string, 4-len(octets))...)
	for i, octet := range octets {
		octets[i] = cmp.Or(octet, "0")
	}
	return strings.Join(octets, ".")
}

// parseIPv4Network accepts fewer than four octets: in an inet if they cover the mask, and in a cidr always.
// It returns an invalid prefix for invalid input.
func parseIPv4Network(t Type, text string, maskLength int, hasMask bool) netip.Prefix {
	if t.OID == InetOID {
		text = strings.TrimSuffix(text, ".")
	}
	var octets [4]byte
	parts := strings.SplitN(text, ".", len(octets))
	for i, part := range parts {
		octet, err := strconv.ParseUint(part, 10, 8)
		if err != nil {
			return netip.Prefix{}
		}
		octets[i] = byte(octet)
	}
	switch {
	case !hasMask && t.OID == CIDROID:
		maskLength = inferMaskLength(octets[0], len(parts))
	case !hasMask && len(parts) == len(octets):
		maskLength = 32
	case !hasMask || t.OID == InetOID && maskLength/8 > len(parts):
		return netip.Prefix{}
	}
	return netip.PrefixFrom(netip.AddrFrom4(octets), maskLength)
}

// inferMaskLength returns the mask length of the address class, widened to the octets that the input has.
func inferMaskLength(firstOctet byte, octetCount int) int {
	classLength := 8
	switch {
	case firstOctet >= 240:
		classLength = 32
	case firstOctet == 224 && octetCount == 1:
		return 4
	case firstOctet >= 224:
	case firstOctet >= 192:
		classLength = 24
	case firstOctet >= 128:
		classLength = 16
	}
	return max(classLength, 8*octetCount)
}

func appendNetworkBinary(buffer []byte, t Type, prefix netip.Prefix) []byte {
	address, family := prefix.Addr().AsSlice(), byte(binaryFamilyIPv6)
	if prefix.Addr().Is4() {
		family = binaryFamilyIPv4
	}
	isCIDR := NewBool(t.OID == CIDROID)
	return append(append(buffer, family, byte(prefix.Bits()), byte(isCIDR.Int()), byte(len(address))), address...)
}

func parseNetworkBinary(t Type, data []byte) (Value, error) {
	const headerSize = 4
	if len(data) < headerSize || int(data[3]) != len(data)-headerSize {
		return Null, newBinaryFormatError(t)
	}
	address, _ := netip.AddrFromSlice(data[headerSize:]) // An invalid address makes the prefix invalid.
	prefix := netip.PrefixFrom(address, int(data[1]))
	hasFamily := data[0] == binaryFamilyIPv4 && address.Is4() || data[0] == binaryFamilyIPv6 && address.Is6()
	if !prefix.IsValid() || !hasFamily || t.OID == CIDROID && prefix != prefix.Masked() {
		return Null, newBinaryFormatError(t)
	}
	return NewNetwork(prefix), nil
}
