// The tree codes are written in terms of passes, shuffles and tables, so every name of dataflow/ is
// a name of trees/ too.
#pragma once

namespace epocharray::dataflow {}

namespace epocharray::trees {
using namespace dataflow;
}
