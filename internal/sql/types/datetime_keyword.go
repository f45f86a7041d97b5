package types

import (
	"slices"
	"strings"
	"time"

	"regionsql/internal/base/pgerror"
)

type keywordKind uint8

const (
	noKeyword keywordKind = iota
	ignoredKeyword
	monthKeyword
	weekdayKeyword
	meridiemKeyword
	eraKeyword
	relativeDayKeyword
	constantKeyword
	nowKeyword
	midnightKeyword
	clockLabelKeyword
	julianLabelKeyword
	unsupportedKeyword
)

// timeKeyword is a word of a date or time literal. index is its position among the words of its kind.
type timeKeyword struct {
	kind  keywordKind
	index int
}

var timeKeywords = indexTimeKeywords(map[keywordKind]string{
	ignoredKeyword: "at on",
	monthKeyword: `jan,january feb,february mar,march apr,april may jun,june jul,july aug,august
		sep,sept,september oct,october nov,november dec,december`,
	weekdayKeyword: `sun,sunday mon,monday tue,tues,tuesday wed,weds,wednesday thu,thur,thurs,thursday
		fri,friday sat,saturday`,
	meridiemKeyword:    "am pm",
	eraKeyword:         "ad bc",
	relativeDayKeyword: "yesterday today tomorrow",
	constantKeyword:    "-infinity epoch infinity",
	nowKeyword:         "now",
	midnightKeyword:    "allballs",
	clockLabelKeyword:  "t",
	julianLabelKeyword: "j,jd,julian",
	unsupportedKeyword: "dst y m d h mm s dow doy isodow isoyear",
})

// indexTimeKeywords takes lists of words in which commas join synonyms.
func indexTimeKeywords(lists map[keywordKind]string) map[string]timeKeyword {
	keywords := map[string]timeKeyword{}
	for kind, list := range lists {
		for index, synonyms := range strings.Fields(list) {
			for word := range strings.SplitSeq(synonyms, ",") {
				keywords[word] = timeKeyword{kind, index}
			}
		}
	}
	return keywords
}

// overridingKeywords cancel an earlier epoch or infinity.
var overridingKeywords = []keywordKind{
	relativeDayKeyword, nowKeyword, midnightKeyword, clockLabelKeyword, julianLabelKeyword,
}

func (p *dateTimeParser) parseWord(word string, following []timeToken) error {
	keyword := timeKeywords[word]
	if slices.Contains(overridingKeywords, keyword.kind) {
		p.isConstant = false
		p.infinitySign = 0
	}
	switch keyword.kind {
	case noKeyword:
		return p.parseZoneWord(word)
	case ignoredKeyword:
		return nil
	case meridiemKeyword:
		p.isAfternoon = word == "pm"
		return p.addFields(hasMeridiem)
	case eraKeyword:
		p.isBC = word == "bc"
		return p.addFields(hasEra)
	case nowKeyword:
		return p.setCurrentTime()
	case midnightKeyword:
		p.location = time.UTC
		return p.addFields(hasClock | hasZone)
	case clockLabelKeyword:
		lacksClock := len(following) == 0 || following[0].kind == signedToken || following[0].kind == wordToken
		if lacksClock || !p.isTimeOnly && !p.fields.containsAll(hasDate) {
			return errMalformedLiteral
		}
		p.label = keyword.kind
		return nil
	case julianLabelKeyword:
		p.label = keyword.kind
		return nil
	case unsupportedKeyword:
		return pgerror.Unsupported(`the keyword "%s" in a date or time`, word)
	}
	if p.isTimeOnly {
		return errMalformedLiteral
	}
	return p.applyDateKeyword(keyword)
}

func (p *dateTimeParser) applyDateKeyword(keyword timeKeyword) error {
	switch keyword.kind {
	case weekdayKeyword:
		return p.addFields(hasWeekday)
	case relativeDayKeyword:
		return p.setDate(StripZone(p.env.GetNow()).AddDate(0, 0, keyword.index-1))
	case constantKeyword:
		p.isConstant = true
		p.infinitySign = keyword.index - 1
		return p.addFields(hasConstant)
	}
	field := hasMonth
	if p.fields&(hasMonth|hasDay) == hasMonth && !p.hasMonthName && p.month >= 1 && p.month <= 31 {
		field, p.day = hasDay, p.month // In "6 May", the number was taken for the month.
	}
	p.month, p.hasMonthName = keyword.index+1, true
	return p.addFields(field)
}

func (p *dateTimeParser) setCurrentTime() error {
	now := p.env.GetNow()
	p.clock = clockFields{int64(now.Hour()), int64(now.Minute()), int64(now.Second()), int64(now.Nanosecond() / 1000)}
	if p.isTimeOnly {
		return p.addFields(hasClock)
	}
	if err := p.setDate(now); err != nil {
		return err
	}
	_, offset := now.Zone()
	p.location = time.FixedZone("", offset)
	return p.addFields(hasClock | hasZone)
}

var daylightAbbreviations = strings.Fields(`
	acdt acsst adt aedt aesst akdt almst awsst azost bdst brst bst cadt cdt cest cetdst chadt clst edt eest eetdst
	egst fjst fnst idt kdt kgst mdt mest mesz metdst msd must ndt nzdt pdt pkst pmdt pyst sadt ulast uyst uzst
	wadt wdt wetdst wgst yekst`)

func (p *dateTimeParser) parseZoneWord(word string) error {
	p.location = findAbbreviation(word)
	if p.location == nil {
		if p.parseZoneName(word) != nil {
			return errMalformedLiteral
		}
		return nil
	}
	if !hasFixedOffset(p.location) || varyingAbbreviations[word] != "" || slices.Contains(daylightAbbreviations, word) {
		p.fields |= hasNonstandardAbbreviation
	}
	return p.addFields(hasZone)
}

func (p *dateTimeParser) parseZoneName(name string) (err error) {
	p.location, err = LookupZone(name)
	if err != nil {
		return err
	}
	return p.addFields(hasZone | hasZoneName)
}
