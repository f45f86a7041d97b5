const { defineSearchIndex, graphConsume, graphSeed, search } = require('@medusajs/framework/utils');

const source = { fields: ['id', 'title', 'status'] };

module.exports.default = defineSearchIndex({
  name: 'product',
  entity: 'product',
  fields: search.define({ id: search.keyword().filterable(), title: search.text().searchable(), status: search.keyword().filterable() }),
  events: ['product.created', 'product.updated', 'product.deleted'],
  consume: graphConsume(source),
  seed: graphSeed(source),
});
