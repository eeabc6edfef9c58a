"""Compiles LLVM IR to machine code that needs no linker. Importing this module loads LLVM."""

from llvmlite import binding as llvm

from tasuki.errors import UnsupportedError

# What an object file may hold beside the code, and which the code does not refer to.
_IDLE_SECTIONS = {b".symtab", b".strtab", b".note.GNU-stack", b".comment"}


def compile_function(ir: str) -> bytes:
    """Returns the code of the one function in `ir`, for this machine's processor. It starts at byte 0."""
    llvm.initialize_native_target()
    llvm.initialize_native_asmprinter()
    features = llvm.get_host_cpu_features()
    if "gfni" in features:  # With these it reverses bits in a vector, by a constant that would be data.
        features["gfni"] = False
    target = llvm.Target.from_default_triple().create_target_machine(
        cpu=llvm.get_host_cpu_name(),
        features=features.flatten(),
        opt=1,
        reloc="pic",
        codemodel="small",
    )
    module = llvm.parse_assembly(ir)
    module.triple, module.data_layout = target.triple, str(target.target_data)
    module.verify()
    _optimise(module, target)
    return _code_of(target.emit_object(module))


def _optimise(module: llvm.ModuleRef, target: llvm.TargetMachine) -> None:
    """Runs the few passes that pay. The standard pipeline takes longer, and makes tables of data."""
    passes = llvm.create_new_module_pass_manager()
    passes.add_simplify_cfg_pass()
    passes.add_sroa_pass()
    passes.add_sccp_pass()
    passes.add_instruction_combine_pass()
    passes.add_simplify_cfg_pass()
    passes.add_aggressive_dce_pass()
    passes.run(module, llvm.create_pass_builder(target, llvm.create_pipeline_tuning_options()))


def _code_of(object_file: bytes) -> bytes:
    """Refuses code with relocations or data, which would go wrong without a linker."""
    sections = {
        one.name(): one.data() for one in llvm.ObjectFileRef.from_data(object_file).sections() if one.size()
    }
    if others := sections.keys() - _IDLE_SECTIONS - {b".text"}:
        raise UnsupportedError(f"The machine code needs the sections {sorted(others)}.")
    return bytes(sections[b".text"])
