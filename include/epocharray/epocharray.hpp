// epocharray: one huge array, shared by many worker processes. Start reading at job.hpp.
#pragma once

#include "epocharray/accumulator.hpp"
#include "epocharray/array.hpp"
#include "epocharray/checkout.hpp"
#include "epocharray/errors.hpp"
#include "epocharray/job.hpp"
#include "epocharray/reductions.hpp"
#include "epocharray/store.hpp"
