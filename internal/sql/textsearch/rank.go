package textsearch

import (
	"cmp"
	"math"
	"slices"
	"strings"
)

// DefaultWeights has the factor of each Weight.
var DefaultWeights = [len(weightLabels)]float32{0.1, 0.2, 0.4, 1}

// byRankPlusOne is the last bit of Ranker.Normalization. The others select the divisors in normalizeRank.
const byRankPlusOne = 32

// Ranker computes the relevance of vectors. It rounds to float32 where PostgreSQL does, so that ties are the same.
type Ranker struct {
	Weights       [len(weightLabels)]float32
	Normalization int
	// Poll is called regularly, and may raise an error.
	Poll func()
}

// RankByFrequency implements ts_rank, which ignores negations and the weights in a query.
func (r *Ranker) RankByFrequency(v Vector, q *Query) float32 {
	if v == "" || q == nil {
		return 0
	}
	terms := q.AppendTerms(make([]*Query, 0, 8))
	slices.SortStableFunc(terms, func(a, b *Query) int { return strings.Compare(a.Lexeme, b.Lexeme) })
	terms = slices.CompactFunc(terms, func(a, b *Query) bool { return a.Lexeme == b.Lexeme })
	var rank float32
	if (q.Operator == And || q.Operator == Phrase) && len(terms) > 1 {
		rank = r.rankPairs(v, terms)
	} else {
		rank = r.rankTerms(v, terms)
	}
	return normalizeRank(rank, v, r.Normalization, math.Log2, 0)
}

// rankTerms gives the nth occurrence of a lexeme 1/n² of its weight, except that the heaviest counts fully.
func (r *Ranker) rankTerms(v Vector, terms []*Query) (rank float32) {
	const sumOfInverseSquares = 1.64493406685
	positions := make([]Position, 0, 8)
	for _, term := range terms {
		r.Poll()
		for lexeme, encoded := range v.Iterate {
			if !term.acceptsLexeme(lexeme) {
				continue
			} else if positions = encoded.appendTo(positions[:0]); encoded == "" {
				positions = append(positions, 0)
			}
			var sum, heaviest, heaviestShare float32
			for i, position := range positions {
				weight := r.Weights[position.GetWeight()]
				share := weight / float32((i+1)*(i+1))
				if sum += share; weight > heaviest {
					heaviest, heaviestShare = weight, share
				}
			}
			rank = float32(float64(rank) + float64(heaviest+sum-heaviestShare)/sumOfInverseSquares)
		}
	}
	return rank / float32(len(terms))
}

// rankPairs combines, like independent probabilities, the proximities of all pairs of occurrences of different terms.
func (r *Ranker) rankPairs(v Vector, terms []*Query) float32 {
	const rankWithoutPairs = 1e-20
	rank, hasPair := float32(rankWithoutPairs), false
	lastEntries := make([][]Position, len(terms))
	for i, term := range terms {
		for lexeme, encoded := range v.Iterate {
			if !term.acceptsLexeme(lexeme) {
				continue
			} else if lastEntries[i] = encoded.appendTo(nil); encoded == "" {
				lastEntries[i] = []Position{0}
			}
			for _, earlier := range lastEntries[:i] {
				r.Poll()
				for _, position := range lastEntries[i] {
					for _, other := range earlier {
						if score, isPair := r.scorePair(position, other); isPair && hasPair {
							rank = float32(1 - float64((1-float64(rank))*(1-float64(score))))
						} else if isPair {
							rank, hasPair = score, true
						}
					}
				}
			}
		}
	}
	return rank
}

// scorePair takes 0 for the position of a lexeme that has none, which counts as the last offset.
func (r *Ranker) scorePair(a, b Position) (_ float32, isPair bool) {
	const maxScoredDistance = 100
	difference := cmp.Or(a.GetOffset(), maxOffset) - cmp.Or(b.GetOffset(), maxOffset)
	proximity := float32(1e-30)
	if distance := max(difference, -difference); distance > 0 && distance <= maxScoredDistance {
		proximity = float32(1 / (1.005 + float64(0.05*math.Exp(float64(distance)/1.5-2))))
	}
	score := math.Sqrt(float64(r.Weights[a.GetWeight()] * r.Weights[b.GetWeight()] * proximity))
	return float32(score), difference != 0 || a == 0 || b == 0
}

// hit is a position of one lexeme, with the terms that it matches.
type hit struct {
	Position
	terms []*Query
}

type hitList []hit

func (hits hitList) findTerm(term *Query, positions []Position) (_ []Position, lacksPositions bool) {
	for _, h := range hits {
		if slices.Contains(h.terms, term) {
			positions = append(positions, h.Position)
		}
	}
	return positions, false
}

func (r *Ranker) listHits(v Vector, q *Query) (hits hitList) {
	terms := q.AppendTerms(nil)
	for lexeme, encoded := range v.Iterate {
		if r.Poll(); !slices.ContainsFunc(terms, func(term *Query) bool { return term.acceptsLexeme(lexeme) }) {
			continue
		}
		var termsByWeight [len(weightLabels)][]*Query
		for _, position := range encoded.appendTo(nil) {
			matched := &termsByWeight[position.GetWeight()]
			if *matched == nil {
				*matched = slices.Clip(slices.DeleteFunc(slices.Clone(terms), func(term *Query) bool {
					return !term.acceptsLexeme(lexeme) || term.rejectsWeight(position)
				}))
			}
			if len(*matched) > 0 {
				hits = append(hits, hit{position, *matched})
			}
		}
	}
	slices.SortStableFunc(hits, func(a, b hit) int { return cmp.Or(a.GetOffset()-b.GetOffset(), int(a.Position)-int(b.Position)) })
	return hits
}

// findCover returns the bounds of the shortest run of hits that matches q and ends as early as possible.
func (r *Ranker) findCover(hits hitList, q *Query) (start, end int) {
	for end = 1; end <= len(hits); end++ {
		if q.evaluate(hits[:end], r.Poll) {
			for start = end - 1; !q.evaluate(hits[start:end], r.Poll); {
				start--
			}
			return start, end
		}
	}
	return 0, 0
}

// RankByCoverDensity implements ts_rank_cd. Each cover scores the harmonic mean of its weights, divided by one more
// than the number of other words in it.
func (r *Ranker) RankByCoverDensity(v Vector, q *Query) float32 {
	var rank, inverseDistanceSum, previousCenter, coverCount float64
	for hits := r.listHits(v, q); ; coverCount++ {
		start, end := r.findCover(hits, q)
		if end == 0 {
			break
		}
		cover, inverseWeightSum := hits[start:end], 0.0
		for _, h := range cover {
			inverseWeightSum += 1 / float64(r.Weights[h.GetWeight()])
		}
		first, last := cover[0].GetOffset(), cover[len(cover)-1].GetOffset()
		otherWordCount := last - first + 1 - len(cover)
		if otherWordCount < 0 { // Lexemes share an offset.
			otherWordCount = (len(cover) - 1) / 2
		}
		rank += float64(len(cover)) / inverseWeightSum / float64(1+otherWordCount)
		center := float64(first+last) / 2
		if coverCount > 0 && center > previousCenter {
			inverseDistanceSum += 1 / (center - previousCenter)
		}
		hits, previousCenter = hits[start+1:], center
	}
	if coverCount == 0 {
		return 0
	}
	return float32(normalizeRank(rank, v, r.Normalization, math.Log, coverCount/inverseDistanceSum))
}

// normalizeRank ignores a coverDistance that is zero or infinite.
func normalizeRank[T float32 | float64](rank T, v Vector, flags int, logarithm func(float64) float64, coverDistance float64) T {
	if flags == 0 {
		return rank
	}
	var wordCount, lexemeCount float64
	for _, encoded := range v.Iterate {
		wordCount, lexemeCount = wordCount+float64(max(1, len(encoded)/2)), lexemeCount+1
	}
	for bit, divisor := range [...]float64{logarithm(wordCount + 1), wordCount, coverDistance, lexemeCount, math.Log2(lexemeCount + 1)} {
		if flags&(1<<bit) != 0 && divisor > 0 && !math.IsInf(divisor, 0) {
			rank = T(float64(rank) / divisor)
		}
	}
	if flags&byRankPlusOne != 0 {
		rank /= rank + 1
	}
	return rank
}
